#![cfg(test)]

mod generated;
mod generator;
mod scattered;
