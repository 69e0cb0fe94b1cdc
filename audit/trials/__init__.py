"""Trials that each aim the worst faults at one promise."""
