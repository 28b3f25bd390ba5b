"""Runs a launch of real processes under random faults, and writes down all that their clients send and get. It judges nothing."""
