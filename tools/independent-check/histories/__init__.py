"""Histories of real launches under faults: `recorder` makes one, and `judge` checks it."""
