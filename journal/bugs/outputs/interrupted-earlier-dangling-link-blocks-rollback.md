# A dangling link of an earlier release's interrupted commit blocked a rollback

Case `interrupted_earlier_dangling_link_blocks_rollback`, found by an independent model tester (review of the fixes). It shares its cause and its fix with
[a link that redirected a rollback](interrupted-earlier-link-redirects-rollback.md).
