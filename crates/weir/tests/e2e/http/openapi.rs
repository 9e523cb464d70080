//! Checks exchanges against the OpenAPI document.

use std::collections::{BTreeSet, HashMap};
use std::sync::LazyLock;

use boon::{Compiler, SchemaIndex, Schemas};
use serde_json::Value;

use super::Api;
use super::client::Reply;
use crate::support::Cluster;

const DOCUMENT_URL: &str = "file:///openapi.json";
const JSON_SCHEMA_POINTER: &str = "content/application~1json/schema";

static DOCUMENT: LazyLock<Value> =
    LazyLock::new(|| serde_norway::from_str(weir_http::OPENAPI_DOCUMENT).unwrap());

/// Every JSON body schema, by its JSON pointer.
static SCHEMAS: LazyLock<(Schemas, HashMap<String, SchemaIndex>)> = LazyLock::new(|| {
    let (mut compiler, mut schemas, mut indexes) =
        (Compiler::new(), Schemas::new(), HashMap::new());
    compiler.enable_format_assertions();
    compiler
        .add_resource(DOCUMENT_URL, DOCUMENT.clone())
        .unwrap();
    let mut stack = vec![(String::new(), &*DOCUMENT)];
    while let Some((pointer, value)) = stack.pop() {
        if pointer.ends_with(JSON_SCHEMA_POINTER) {
            let url = format!(
                "{DOCUMENT_URL}#{}",
                pointer.replace('{', "%7B").replace('}', "%7D")
            );
            indexes.insert(pointer, compiler.compile(&url, &mut schemas).unwrap());
        } else if let Some(object) = value.as_object() {
            stack.extend(
                object
                    .iter()
                    .map(|(key, value)| (append_key(&pointer, key), value)),
            );
        }
    }
    (schemas, indexes)
});

fn append_key(pointer: &str, key: &str) -> String {
    format!("{pointer}/{}", key.replace('/', "~1"))
}

/// Returns the pointer of what `pointer` refers to, or `None` if the document has no such element.
fn follow_reference(pointer: String) -> Option<String> {
    let reference = DOCUMENT.pointer(&pointer)?["$ref"].as_str();
    Some(reference.map_or(pointer, |reference| reference[1..].to_owned()))
}

fn matches_template(template: &str, path: &str) -> bool {
    let segment_count = if template.ends_with("{path}") {
        template.split('/').count()
    } else {
        usize::MAX
    };
    let (expected, actual) = (template.split('/'), path.splitn(segment_count, '/'));
    expected.clone().count() == actual.clone().count()
        && expected
            .zip(actual)
            .all(|(expected, actual)| expected.starts_with('{') || expected == actual)
}

fn list_paths() -> impl Iterator<Item = (&'static String, &'static Value)> {
    DOCUMENT["paths"].as_object().unwrap().iter()
}

/// Returns the names of the query parameters of the operation at `pointer`.
fn list_query_parameters(pointer: &str) -> BTreeSet<&'static str> {
    (0..)
        .map_while(|index| {
            DOCUMENT.pointer(&follow_reference(format!("{pointer}/parameters/{index}"))?)
        })
        .filter(|parameter| parameter["in"] == "query")
        .map(|parameter| parameter["name"].as_str().unwrap())
        .collect()
}

#[track_caller]
fn check_body(pointer: &str, body: &[u8]) {
    if let Some(&index) = SCHEMAS.1.get(&format!("{pointer}/{JSON_SCHEMA_POINTER}")) {
        let document: Value = serde_json::from_slice(body).unwrap();
        SCHEMAS
            .0
            .validate(&document, index)
            .unwrap_or_else(|error| panic!("{error:#}\nin {document}"));
    }
}

/// Panics unless the document describes the response, and the request too if it succeeded.
#[track_caller]
pub fn check_exchange(method: &str, target: &str, request_body: &[u8], response: &Reply) {
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let template = list_paths()
        .map(|(template, _)| template)
        .find(|template| matches_template(template, path));
    let operation = format!(
        "{}/{}",
        append_key("/paths", template.map_or("", |path| path)),
        method.to_lowercase()
    );
    let status_pointer = follow_reference(format!("{operation}/responses/{}", response.status));
    if response.status == 200 {
        assert!(
            status_pointer.is_some(),
            "{method} {path} is not documented"
        );
        for (name, _) in query.split('&').filter_map(|pair| pair.split_once('=')) {
            assert!(
                list_query_parameters(&operation).contains(name),
                "{name} of {path} is not documented"
            );
        }
        check_body(&format!("{operation}/requestBody"), request_body);
    }
    let pointer = status_pointer.unwrap_or_else(|| "/components/responses/Error".to_owned());
    let content_type = response
        .get_header("content-type")
        .split(';')
        .next()
        .unwrap();
    let content = DOCUMENT.pointer(&append_key(&format!("{pointer}/content"), content_type));
    assert!(
        content.is_some(),
        "{method} {path} returned {} with {content_type:?}",
        response.status
    );
    check_body(&pointer, &response.body);
}

#[test]
fn every_documented_operation_exists_with_its_parameters_and_security() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    assert_eq!(
        api.get("/v1/openapi.yaml").expect_bytes(),
        weir_http::OPENAPI_DOCUMENT.as_bytes()
    );
    for (template, item) in list_paths() {
        let path = template
            .replace("{id}", &"0".repeat(64))
            .replace("{path}", "a/b");
        for method in ["GET", "POST", "PUT", "DELETE"] {
            let key = method.to_lowercase();
            let Some(operation) = item.get(&key) else {
                api.send(method, &path, b"")
                    .expect_error(405, "method_not_allowed");
                continue;
            };
            let is_public = operation["security"].as_array().is_some_and(Vec::is_empty);
            let status = api.with_authorization("").send(method, &path, b"").status;
            assert_eq!(status, if is_public { 200 } else { 401 }, "{method} {path}");

            // The refusal of an unknown parameter lists the ones that the server takes.
            let reply = Reply::read_from(
                api.start_request(method, &format!("{path}?unknown=1"), &[], ())
                    .unwrap(),
            );
            let message = match reply.status {
                200 => String::new(),
                _ => reply.expect_error(400, "invalid_input")["message"].to_string(),
            };
            let names = message
                .split('`')
                .skip(1)
                .step_by(2)
                .filter(|&name| name != "unknown");
            let pointer = format!("{}/{key}", append_key("/paths", template));
            assert_eq!(
                names.collect::<BTreeSet<_>>(),
                list_query_parameters(&pointer),
                "{method} {path}"
            );
        }
    }
}
