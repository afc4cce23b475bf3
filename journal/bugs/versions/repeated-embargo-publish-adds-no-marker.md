# A repeated publish took a released version for one under embargo

An independent model tester (versions) found this regression of [the marker's fix](marker-reveals-embargoed-successor.md). The case is `repeated_embargo_publish_adds_no_marker`.

A publish with `--embargo` that was repeated after the release added no marker, so consoles of release `968c958` rolled back with the whole file. The vote keeps the embargo of the published manifest, but the command
went on with the manifest that it had offered, which has no key. It now takes the published embargo too, at no cost. That also corrects `embargoed` in its output.

Test: the case.
