# Git LFS

## Problem

An import stored 130-byte pointers, said nothing, and every agent's checkout had those in place of models and images.

## Options

| Option | |
|---|---|
| Warn | The checkouts stay useless |
| Keep pointers in manifests, and replace them on checkout | The objects would be references that no manifest names, so P2 would not cover them |
| Store the content, and make pointers again on export (chosen) | weir chunks large files already, and only the bridge knows about LFS |

Commit ids must survive, so only a pointer that follows from its content is replaced, and the header `git-lfs` lists the paths. `.gitattributes` cannot tell that for an imported
commit: a matching file may have been committed without the filter. A commit that moves a file into or out of LFS changes nothing in weir's tree, so the header has both directions. Commits made in weir
do follow the attribute.

The price is that a manifest now depends on which objects the source had. An absent one would stay a pointer for good, so it [fails the import](../bugs/git-bridge/absent-lfs-object-stays-pointer.md). The bridge's tests build pointers and objects themselves, and the git server's run git-lfs.
