//! The queries about ancestry, which leaves and hubs merge, cancel and refuse alike.

use weir_format::Id;

use crate::ListingQuery;

/// A [`ListingQuery`] whose answer never changes. Equal queries have equal values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum AncestryQuery {
    /// The heads are sorted.
    MergeBases([Id; 2]),
    NearestTag {
        id: Id,
        tag_page: Id,
    },
}

impl AncestryQuery {
    /// Returns the query for the merge bases of `heads`.
    pub(crate) fn compare_heads(mut heads: [Id; 2]) -> Self {
        heads.sort_unstable();
        Self::MergeBases(heads)
    }
}

impl From<AncestryQuery> for ListingQuery {
    fn from(query: AncestryQuery) -> Self {
        match query {
            AncestryQuery::MergeBases(heads) => Self::MergeBases(heads),
            AncestryQuery::NearestTag { id, tag_page } => Self::NearestTag { id, tag_page },
        }
    }
}
