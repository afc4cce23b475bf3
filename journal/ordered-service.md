# Ordered service

A full port was shared equally, so all consoles of a crowd finished late: 64 consoles at 8 times the rate of one port took a mean of 90.5 s, where
a fluid schedule that delays nobody takes 55.8 s (simulated).
