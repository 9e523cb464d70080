//! Reads git's configuration from `GIT_CONFIG_COUNT` and its pairs. gitoxide's reader rejects some that git accepts.

use std::env;
use std::os::unix::ffi::OsStringExt;

use gix_config::file::{Metadata, init};
use gix_config::{File, KeyRef, Source};

pub(crate) fn format_error(error: impl std::fmt::Display) -> String {
    format!("{error:#}")
}

pub(crate) fn load_environment_config(options: init::Options<'_>) -> Result<Option<File>, String> {
    let text = env::var("GIT_CONFIG_COUNT").unwrap_or_default();
    if text.is_empty() {
        return Ok(None);
    }
    let count: usize = (text.trim_start().parse())
        .map_err(|_| format!("GIT_CONFIG_COUNT is {text:?}, which is not a count"))?;
    let read_variable = |name: String| {
        let value = env::var_os(&name).ok_or_else(|| format!("{name} is not set"));
        value.map(OsStringExt::into_vec)
    };
    let mut config = File::new(Metadata::from(Source::Env));
    for index in 0..count {
        let key = read_variable(format!("GIT_CONFIG_KEY_{index}"))?;
        let value = read_variable(format!("GIT_CONFIG_VALUE_{index}"))?;
        let key = KeyRef::parse_unvalidated(key.as_slice().into())
            .ok_or_else(|| format!("GIT_CONFIG_KEY_{index} is not a valid key"))?;
        // A condition that is relative to its file is false outside one.
        if key.section_name.eq_ignore_ascii_case("includeIf")
            && key.subsection_name.is_some_and(|condition| {
                condition.starts_with(b"gitdir:./") || condition.starts_with(b"gitdir/i:./")
            })
        {
            continue;
        }
        config
            .new_section(key.section_name, key.subsection_name.map(ToOwned::to_owned))
            .map_err(format_error)?
            .push(key.value_name, Some(value.as_slice().into()))
            .map_err(format_error)?;
    }
    config.resolve_includes(options).map_err(format_error)?;
    Ok(Some(config))
}
