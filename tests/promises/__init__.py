"""A black-box check of the guarantees on real processes. It shares no code with the product or testbed."""
