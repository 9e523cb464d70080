//! The conditions under which a protected branch takes a landing.

use weir_format::codec::Reader;
use weir_format::limits::{MAX_NAME_BYTES, MAX_POLICY_BYTES};
use weir_format::{FormatError, validate_check_name};
use wildmatch::WildMatch;

use crate::Controls;
use crate::codec::{read_names, write_names};

/// The policy of one branch. The default allows every landing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Policy {
    allowed_tokens: Vec<String>,
    required_checks: Vec<String>,
    /// `None` stands for the default. A branch's own record never has any, and a companion record has nothing else.
    controls: Option<Box<Controls>>,
}

impl From<Controls> for Policy {
    fn from(controls: Controls) -> Self {
        Self::default().with_controls(controls)
    }
}

impl Policy {
    /// Validates, sorts and deduplicates both lists.
    pub fn new(
        mut allowed_tokens: Vec<String>,
        mut required_checks: Vec<String>,
    ) -> Result<Self, FormatError> {
        for names in [&mut allowed_tokens, &mut required_checks] {
            names.sort();
            names.dedup();
        }
        for pattern in &allowed_tokens {
            FormatError::check_limit("token pattern length", pattern.len() as u64, MAX_NAME_BYTES)?;
            if pattern.is_empty() {
                return Err(FormatError::malformed("token pattern", "it is empty"));
            }
        }
        for name in &required_checks {
            validate_check_name(name)?;
        }
        let policy = Self {
            allowed_tokens,
            required_checks,
            controls: None,
        };
        let mut encoding = Vec::new();
        policy.write_to(&mut encoding);
        FormatError::check_limit("policy size", encoding.len() as u64, MAX_POLICY_BYTES)?;
        Ok(policy)
    }

    /// Replaces the controls.
    #[must_use]
    pub fn with_controls(mut self, controls: Controls) -> Self {
        self.controls = (controls != Controls::default()).then(|| controls.into());
        self
    }

    /// The controls of a requested policy, or of a companion record.
    pub fn controls(&self) -> &Controls {
        static NONE: Controls = Controls {
            tip_checks: Vec::new(),
            stack_checks: Vec::new(),
            paused_by: None,
        };
        self.controls.as_deref().unwrap_or(&NONE)
    }

    /// Whether the controls differ from the default.
    pub fn has_controls(&self) -> bool {
        self.controls.is_some()
    }

    /// Globs of the names of the tokens that may land. Without any, every write token may.
    pub fn allowed_tokens(&self) -> &[String] {
        &self.allowed_tokens
    }

    /// The checks whose latest result on the source must be `passed`.
    pub fn required_checks(&self) -> &[String] {
        &self.required_checks
    }

    /// Whether the policy is the default.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Whether the token `name` may land. An unknown token, `None`, matches no glob.
    pub fn allows_token(&self, name: Option<&str>) -> bool {
        let is_match =
            |pattern: &String| name.is_some_and(|name| WildMatch::new(pattern).matches(name));
        self.allowed_tokens.is_empty() || self.allowed_tokens.iter().any(is_match)
    }

    /// Appends the encoding of all but the controls.
    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        write_names(output, &self.allowed_tokens);
        write_names(output, &self.required_checks);
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        Self::new(
            read_names(reader, "token pattern")?,
            read_names(reader, "check name")?,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn globs_match_whole_names() {
        let policy = Policy::new(vec!["agent-*".into(), "ci".into()], Vec::new()).unwrap();
        for (name, expected) in [
            ("agent-7", true),
            ("ci", true),
            ("ci-2", false),
            ("my-agent-7", false),
        ] {
            assert_eq!(policy.allows_token(Some(name)), expected, "{name}");
        }
        assert!(!policy.allows_token(None));
        assert!(Policy::default().allows_token(None));
    }

    #[test]
    fn an_invalid_or_oversized_policy_is_refused() {
        assert!(Policy::new(vec![String::new()], Vec::new()).is_err());
        assert!(Policy::new(Vec::new(), vec!["unit tests".into()]).is_err());
        let names = (0..1000).map(|index| format!("agent-{index}")).collect();
        assert!(
            Policy::new(names, Vec::new())
                .unwrap_err()
                .to_string()
                .contains("policy size")
        );
    }
}
