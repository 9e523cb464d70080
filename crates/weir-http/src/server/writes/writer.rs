//! Sending a request's records to the hub, and waiting for two hubs to confirm them.

use std::collections::{BTreeSet, HashMap};

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use weir_format::{Id, Record};
use weir_history::RecordGrouper;
use weir_lib::operations::push::LandingReport;
use weir_lib::{ApiResult, LocalQueries, MissingRecord};

use super::PIPELINE_DEPTH;
use super::documents::EncodedPush;
use crate::server::access::Caller;
use crate::server::context::ServerContext;
use crate::server::landings::{cancel_closed_forks, land_written_manifests};

/// The records of a request go to the hub in groups of about this size.
const GROUP_BYTES: usize = 4 << 20;

/// The hubs that confirmed a request. Each artifact is on at least two of them.
pub(super) type HubNames = BTreeSet<String>;

#[derive(Serialize)]
pub(crate) struct ManifestResult {
    id: Id,
    state: &'static str,
    /// `None` if the reports of earlier manifests have filled the response.
    missing: Option<Vec<MissingRecord>>,
    /// Present if it closes a fork of a protected branch.
    #[serde(skip_serializing_if = "Option::is_none")]
    cancelled: Option<Option<bool>>,
    #[serde(flatten)]
    landing: Option<ManifestLanding>,
}

/// What became of a manifest on a protected branch.
#[derive(Serialize)]
struct ManifestLanding {
    landed: Option<bool>,
    landing_id: Option<Id>,
    reason: Option<String>,
}

/// An acknowledged push.
pub(crate) struct StoredPush {
    pub manifests: Vec<ManifestResult>,
    pub acknowledged_by: HubNames,
    pub landing: Option<LandingReport>,
}

impl ManifestResult {
    fn create_visible(id: Id) -> Self {
        Self {
            id,
            state: "visible",
            missing: Some(Vec::new()),
            landing: None,
            cancelled: None,
        }
    }

    fn is_visible(&self) -> bool {
        self.missing.as_ref().is_some_and(Vec::is_empty)
    }
}

/// Stores records on behalf of a request's caller.
#[derive(Clone)]
pub(crate) struct Writer {
    pub context: ServerContext,
    caller: Caller,
}

impl FromRequestParts<ServerContext> for Writer {
    type Rejection = std::convert::Infallible;

    async fn from_request_parts(
        parts: &mut Parts,
        context: &ServerContext,
    ) -> Result<Self, Self::Rejection> {
        let caller: &Caller = parts.extensions.get().expect("the route requires a token");
        Ok(Self {
            context: context.clone(),
            caller: caller.clone(),
        })
    }
}

impl Writer {
    /// Stores a push on two hubs, and requests the landing of its manifests on protected branches.
    pub(crate) async fn store_and_land(&self, push: EncodedPush) -> ApiResult<StoredPush> {
        let written = push.list_manifests();
        let (mut manifests, acknowledged_by) = self.store_push(push).await?;
        let cancellations = cancel_closed_forks(&self.context, &written, &self.caller).await?;
        let records = land_written_manifests(&self.context, written, &self.caller).await?;
        let records_by_id: HashMap<_, _> = records
            .iter()
            .map(|record| (record.source, record))
            .collect();
        for manifest in &mut manifests {
            manifest.cancelled = cancellations.get(&manifest.id).copied();
            manifest.landing = records_by_id
                .get(&manifest.id)
                .map(|record| ManifestLanding {
                    landed: record.landed,
                    landing_id: record.landing_id,
                    reason: record.reason.clone(),
                });
        }
        Ok(StoredPush {
            manifests,
            acknowledged_by,
            landing: LandingReport::from_records(records),
        })
    }

    /// Stores a push on two hubs, and returns the state of each manifest.
    async fn store_push(&self, push: EncodedPush) -> ApiResult<(Vec<ManifestResult>, HubNames)> {
        let caller = self.caller.clone();
        let check_push = move |queries: &LocalQueries| {
            // A refused request stores none of its groups.
            if !caller.token.limits.is_empty() {
                let manifests = queries.store().verify_records(&push.manifest_records)?;
                let refusal =
                    weir_sync::find_refused_manifest(&caller.token, queries.store(), &manifests);
                caller.check_permission(refusal.map_or(Ok(()), |(_, error)| Err(error)))?;
            }
            let records = push.content_records.iter().chain(&push.manifest_records);
            let is_one_group = group_records(records.cloned()).len() <= 1;
            Ok((is_one_group && push.is_complete(queries.store()), push))
        };
        let (is_complete_group, push) = self.context.run_blocking(check_push).await?;
        let EncodedPush {
            content_records: mut records,
            manifest_records,
            ..
        } = push;
        records.extend(manifest_records.iter().cloned());
        let mut hub_names = self.push_records(records, is_complete_group).await?;
        let ids: Vec<Id> = manifest_records.iter().map(|record| record.id).collect();
        if is_complete_group {
            return Ok((
                ids.into_iter()
                    .map(ManifestResult::create_visible)
                    .collect(),
                hub_names,
            ));
        }

        let results = self
            .context
            .run_blocking(move |queries| describe_manifests(queries, &ids))
            .await?;
        // This hub may hold the only copy of a blob from an unacknowledged push. `visible` must survive its loss, so a
        // second hub confirms that it shows the manifest too.
        let visible = manifest_records
            .into_iter()
            .zip(&results)
            .filter(|(_, result)| result.is_visible());
        hub_names.extend(
            self.push_records(visible.map(|(record, _)| record).collect(), true)
                .await?,
        );
        Ok((results, hub_names))
    }

    /// Returns once two hubs hold each of `records`, and with `require_visible` show its manifests.
    pub(crate) async fn push_records(
        &self,
        records: Vec<Record>,
        require_visible: bool,
    ) -> ApiResult<HubNames> {
        stream::iter(group_records(records))
            .map(|group| {
                self.context
                    .push_records(group, require_visible, &self.caller)
            })
            .buffered(PIPELINE_DEPTH)
            .try_concat()
            .await
            .map(HubNames::from_iter)
    }
}

/// Describes stored manifests. One that lacks nothing counts as visible, although it may still be being linked.
fn describe_manifests(queries: &LocalQueries, ids: &[Id]) -> ApiResult<Vec<ManifestResult>> {
    let mut reports = queries.find_deferred(ids)?.into_iter();
    let describe_manifest = |&id: &Id| {
        let missing = match reports.next() {
            Some(Some(deferred)) if !deferred.missing.is_empty() => Some(deferred.missing),
            None if !queries.store().is_visible(id)? => None,
            _ => return Ok(ManifestResult::create_visible(id)),
        };
        Ok(ManifestResult {
            cancelled: None,
            id,
            state: "deferred",
            landing: None,
            missing,
        })
    };
    ids.iter().map(describe_manifest).collect()
}

fn group_records(records: impl IntoIterator<Item = Record>) -> Vec<Vec<Record>> {
    let mut grouper = RecordGrouper::new(GROUP_BYTES, GROUP_BYTES);
    let mut groups = Vec::new();
    for record in records {
        groups.extend(grouper.add_record(record));
    }
    groups.extend(grouper.take_group());
    groups
}
