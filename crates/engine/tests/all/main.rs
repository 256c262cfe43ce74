#![cfg(test)]

mod examples;
mod generated;
mod generator;
mod operators;
mod releases;
mod scattered;
mod sums;
mod tournaments;
