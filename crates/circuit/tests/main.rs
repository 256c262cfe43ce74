//! Circuits against the plain functions that they compute.

#![cfg(test)]

mod circuits;
mod hostile;
