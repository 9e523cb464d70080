# The artifact format

## The problem

Each push is decoded by 12 hubs and 3,000 leaves, and a full manifest has 60,000 entries. The format decides what that
costs, and it is the one thing that cannot be changed later, because ids are hashes of it. These choices were made by
reasoning and arithmetic, before there was a system to measure; only the chunk vectors and sizes below were run.

## Options

**Text or binary manifests.** Fossil's and git's commit formats are text, and easy to inspect. Hexadecimal ids would make
an entry about 105 bytes instead of 75, and paths would need an escape syntax with its own canonical form. We chose
binary with length prefixes. The HTTP API gives JSON to anyone who wants text.

**A serialization library or a hand-written codec.** The id needs exactly one encoding for each value, and another
language must be able to produce it. The libraries that we know accept non-minimal varints or unordered maps on input,
so we would have had to encode again and compare, doubling the cost of a parse. The codec is one small file, and a
property test checks that every mutation which the parser accepts encodes back to the same bytes.

**Prefix-compressed paths.** They would shrink the raw manifest, but a lookup could then no longer be a binary search in
the stored bytes, and zstd removes the same redundancy in the record. A parsed manifest is its bytes plus four bytes an
entry.

**Sizes in entries and chunk lists.** They would save a lookup for a tar header. But a size is a claim about another
artifact, which cannot be checked from the manifest's own bytes (I1). A wrong size would either be trusted or make a
manifest invalid after the fact. We left sizes out.

**The baseline as an index.** Most deltas are on a parent, so the baseline is one byte instead of 33. Against a budget
of 1,400 bytes for a five-file push, that is 2%. The explicit form is refused for a parent, to stay canonical.

**One record form for disk and wire.** A hub that had to encode for each receiver would compress a push 261 times.
Records are written by the author and copied unchanged from then on. A record carries its id although the receiver
computes it anyway: 32 bytes buy a clear error for damage, and let a damaged payload be fetched again by name.

## A case that we nearly missed

Checking that no file lies below another by comparing neighbours is wrong: `a.txt` sorts between `a` and `a/b`. The parser
keeps a stack of the set paths that are prefixes of the current one, and a property test compares it with the quadratic
definition.
