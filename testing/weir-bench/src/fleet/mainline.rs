//! Keeps the checker's model at the tip of `main` during a run, so that wire clients can fork from it.

use std::collections::HashMap;

use anyhow::{Context, Result, bail};
use parking_lot::RwLock;
use weir_format::limits::MAX_FETCH_REFERENCE_COUNT;
use weir_format::{Artifact, Id, Manifest};

use super::checker::{Landing, Model};
use crate::connection::Connection;

pub(super) struct MainlineFollower {
    connection: Connection,
    /// The fetched landings and sources that the model has not reached.
    manifests: HashMap<Id, Manifest>,
    /// The landings that the model has reached, oldest first.
    pub(super) landings: Vec<Landing>,
}

impl MainlineFollower {
    pub(super) fn new(connection: Connection) -> Self {
        Self {
            connection,
            manifests: HashMap::new(),
            landings: Vec::new(),
        }
    }

    /// Advances `model` to the confirmed tip. `known_landings` has sources with their landings, which are fetched
    /// together; any other landing costs two round trips.
    pub(super) async fn advance_model(
        &mut self,
        model: &RwLock<Model<'_>>,
        mut known_landings: Vec<[Id; 2]>,
        tip: Id,
    ) -> Result<()> {
        known_landings.retain(|&[_, id]| !model.read().contains_tip(id));
        self.fetch_manifests(known_landings.concat()).await?;
        let mut landings = Vec::new();
        let mut id = tip;
        while !model.read().contains_tip(id) {
            let manifest = self.take_manifest(id).await?;
            let [previous, source] = manifest.header().parents[..] else {
                bail!("{id} is no landing");
            };
            landings.push(Landing::new(manifest, &self.take_manifest(source).await?)?);
            id = previous;
        }
        landings.reverse();
        self.apply_landings(model, landings)
    }

    /// Checks the tree of each of `landings`, which follow the tip of `model`.
    pub(super) fn apply_landings(
        &mut self,
        model: &RwLock<Model<'_>>,
        landings: Vec<Landing>,
    ) -> Result<()> {
        for mut landing in landings {
            if let Some(fault) = model.write().land(&landing) {
                bail!("the landing {} {fault}", landing.id);
            }
            landing.manifest = None;
            self.landings.push(landing);
        }
        Ok(())
    }

    async fn take_manifest(&mut self, id: Id) -> Result<Manifest> {
        self.fetch_manifests(vec![id]).await?;
        self.manifests
            .remove(&id)
            .context("the manifest was fetched")
    }

    async fn fetch_manifests(&mut self, mut ids: Vec<Id>) -> Result<()> {
        loop {
            ids.retain(|id| !self.manifests.contains_key(id));
            let Some(part) = ids.chunks(MAX_FETCH_REFERENCE_COUNT).next() else {
                return Ok(());
            };
            for record in self.connection.fetch_manifests(part).await? {
                if let Artifact::Manifest(manifest) = record.decode(&[])? {
                    self.manifests.insert(manifest.id(), manifest);
                }
            }
        }
    }
}
