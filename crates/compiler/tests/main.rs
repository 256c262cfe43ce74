//! The compiler, from source text to projected programs.

#![cfg(test)]

mod attacks;
mod choices;
mod common;
mod dishonest_clients;
mod examples;
mod limits;
mod misleading;
mod posted;
mod random_programs;
mod refusals;
mod selection;
