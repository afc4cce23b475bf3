# Policers idle a port

An independent model tester found it in release 0.5.0.

**Symptom.** Four policed consoles held a port of 2,000 Mbit/s at 76.

**Cause.** Their declarations started an order, whose admission kept the low goodput true.

**Fix.** The router probes the port, and serves each new console in addition. See [idle-ports.md](../../idle-ports.md).

**Test.** `idle-port-policers`, `test_ordered_service.py`.
