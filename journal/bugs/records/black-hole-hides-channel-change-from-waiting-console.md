# A waiting console missed a channel change behind an MTU black hole

An independent model tester (history) found `black_hole_hides_channel_change_from_waiting_console`. A router's UDP packets above 576 bytes
were dropped during `channel wait`. Its keepalives passed, so the console tried neither TCP nor its second router.

The cause, the fix, the cost and the test are those of [the blocked stream](../transfers/mtu-black-hole-blocks-cancels-to-parent.md): the router now repeats the record in every
packet, so its face becomes silent. With that fix, the wait ends 3.7 s after its start.
