//! The two documented interfaces: the command line and the HTTP API.

mod cli;
mod http;

pub(crate) use cli::Cli;
pub(crate) use http::{Hub, load_hubs};
use serde_json::Value;

use crate::record::{Event, Recorder, Time};

/// An error document of either interface, or a failure to get one.
#[derive(Debug)]
pub(crate) struct Failure {
    pub code: String,
    pub message: String,
    pub is_retryable: bool,
    /// The whole response, or null.
    pub document: Value,
}

/// The outcome of a request.
pub(crate) type Response<T = Value> = Result<T, Failure>;

impl Failure {
    fn new(code: &str, message: impl ToString, is_retryable: bool) -> Self {
        Self {
            code: code.to_owned(),
            message: message.to_string(),
            is_retryable,
            document: Value::Null,
        }
    }

    /// Reports a response that does not have the documented form.
    pub(crate) fn from_malformed(error: impl ToString) -> Self {
        Self::new("malformed_response", error, false)
    }

    fn from_document(document: Value) -> Self {
        let error = &document["error"];
        match (error["code"].as_str(), error["retryable"].as_bool()) {
            (Some(code), Some(is_retryable)) => {
                let failure = Self::new(
                    code,
                    error["message"].as_str().unwrap_or_default(),
                    is_retryable,
                );
                Self {
                    document,
                    ..failure
                }
            }
            _ => Self::from_malformed(document),
        }
    }

    /// Returns whether the node said that it does not show the requested manifest.
    pub(crate) fn is_not_shown(&self) -> bool {
        matches!(self.code.as_str(), "not_visible" | "unknown_id")
    }

    /// Records this failure.
    pub(crate) fn record_as(&self, recorder: &Recorder, start: Time, node: &str, request: &str) {
        let (node, request) = (node.to_owned(), request.to_owned());
        let (code, message, is_retryable) =
            (self.code.clone(), self.message.clone(), self.is_retryable);
        recorder.record_since(
            start,
            Event::Failure {
                node,
                request,
                code,
                message,
                is_retryable,
            },
        );
    }
}

/// Extracts a typed field of a response.
pub(crate) fn get_field<T: serde::de::DeserializeOwned>(
    document: &Value,
    field: &str,
) -> Response<T> {
    T::deserialize(&document[field])
        .map_err(|error| Failure::from_malformed(format!("field {field}: {error}")))
}

/// A list that hubs and leaves both serve.
#[derive(Clone, Copy)]
pub(crate) enum List {
    Timeline,
    Heads,
    Deferred,
}

impl List {
    /// Returns the name of the response's field that has the elements.
    pub(crate) fn get_field_name(self) -> &'static str {
        match self {
            Self::Timeline => "manifests",
            Self::Heads => "leaves",
            Self::Deferred => "deferred",
        }
    }
}

/// A hub or a leaf.
pub(crate) trait Node: Sync {
    /// Returns the name under which the history knows the node.
    fn get_name(&self) -> &str;

    /// Lists the protected branches.
    fn list_branches(&self) -> Response;

    /// Requests one page of `list`.
    fn get_page(&self, list: List, limit: usize, cursor: Option<&str>) -> Response;
}
