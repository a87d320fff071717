//! No two folders of a crate depend on each other, directly or through the files beside them.
//! Nor do the files of one folder. A module and its own child may.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// A path from the root of a crate, such as `["ring", "slot", "Slot"]`.
type Name = Vec<String>;

/// The paths that each module of a crate mentions, from the crate's root.
type Modules = BTreeMap<Name, Vec<Name>>;

#[test]
fn no_folders_depend_on_each_other_in_a_circle() {
    for directory in crate::crates() {
        let mut modules = Modules::new();
        read(&directory.join("src"), &[], &mut modules);
        assert!(!modules.is_empty());
        let circles = circles(&modules);
        assert!(circles.is_empty(), "in {}:\n{}", directory.display(), circles.join("\n"));
    }
}

#[test]
fn no_files_depend_on_each_other_in_a_circle() {
    let mut found = BTreeMap::new();
    for directory in crate::crates() {
        let (name, mut modules) = (directory.file_name().unwrap().display(), Modules::new());
        read(&directory.join("src"), &[], &mut modules);
        for (file, way) in encircled(&modules) {
            found.insert(format!("{name}/{file}"), way);
        }
    }
    assert!(found.is_empty(), "these files lie on a circle: {found:#?}");
}

#[test]
fn a_circle_of_files_is_found_without_the_files_that_only_use_it() {
    let files = [("a", "use super::b::B;"), ("b", "use crate::a::A;"), ("c", "use crate::a::A;")];
    let modules = files.map(|(file, text)| (vec![file.into()], mentions(text, &[file.into()])));
    let found: Vec<_> = encircled(&modules.into()).into_values().collect();
    assert_eq!(found, ["a -> b -> a", "b -> a -> b"]);
}

#[test]
fn a_circle_is_found_through_exports_files_and_inline_paths() {
    let circles_with = |store: &str| {
        let files = [
            ("", "pub use ring::Ring; pub use glue::Glue;"),
            ("glue", "use crate::store::Store;"),
            ("ring", "pub use slot::Ring;"),
            ("ring/slot", "use super::Helper; use crate::{Glue, glue::{self, Other}};"),
            ("store", "use chunk::Store;"),
            ("store/chunk", store),
        ];
        let modules = files.map(|(file, text)| {
            let module: Name = file.split_terminator('/').map(String::from).collect();
            (module.clone(), mentions(text, &module))
        });
        circles(&modules.into()).len()
    };
    assert_eq!(circles_with("use super::Store; use crate::Glue; // crate::Ring"), 0);
    assert_eq!(circles_with("use crate::{Glue as Paste, Ring};"), 1);
    assert_eq!(circles_with("fn new() { super::super::ring::make() }"), 1);
}

fn read(directory: &Path, module: &[String], modules: &mut Modules) {
    for path in directory.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        let stem = path.file_stem().unwrap().to_str().unwrap();
        let mut inner = module.to_vec();
        inner.extend((!["lib", "main", "mod"].contains(&stem)).then(|| stem.into()));
        match stem {
            "bin" | "tests" => {}
            _ if path.is_dir() => read(&path, &inner, modules),
            _ => {
                let text = std::fs::read_to_string(&path).unwrap();
                let code = text.split("\nmod tests {").next().unwrap();
                modules.insert(inner.clone(), mentions(code, &inner));
            }
        }
    }
}

/// What a module imports, and what it names in place with `crate::` or `super::`.
fn mentions(text: &str, module: &[String]) -> Vec<Name> {
    let code: Vec<_> = text.lines().map(|line| line.split("//").next().unwrap()).collect();
    let is_word = |letter: char| letter.is_alphanumeric() || letter == '_';
    let spaced = |it: char| if is_word(it) || it == ':' { it.into() } else { format!(" {it} ") };
    let code = code.join(" ").chars().map(spaced).collect::<String>().replace("::", " :: ");
    let (mut words, mut found) = (&code.split_whitespace().collect::<Vec<_>>()[..], Vec::new());
    while !words.is_empty() {
        words = match words {
            ["use", rest @ ..] => tree(rest, module.to_vec(), &mut found),
            ["crate" | "super", "::", ..] => tree(words, module.to_vec(), &mut found),
            _ => &words[1..],
        };
    }
    found
}

/// Reads one path, whose end may be a list in braces, and returns the words after it.
fn tree<'a>(words: &'a [&'a str], mut name: Name, found: &mut Vec<Name>) -> &'a [&'a str] {
    match words[0] {
        "{" => {
            let mut rest = &words[1..];
            while rest[0] != "}" {
                rest = if rest[0] == "," { &rest[1..] } else { tree(rest, name.clone(), found) };
            }
            return &rest[1..];
        }
        "crate" => name.clear(),
        "super" => drop(name.pop()),
        "self" => {}
        word => name.push(word.into()),
    }
    if let ["::", rest @ ..] = &words[1..] {
        return tree(rest, name, found);
    }
    found.push(name);
    &words[1..]
}

/// The module that defines an item, whichever modules export the item again.
fn home(modules: &Modules, name: &[String], hops: u8) -> Name {
    let depth = (0..=name.len()).rfind(|&len| modules.contains_key(&name[..len])).unwrap_or(0);
    let (module, item) = (&name[..depth], name.get(depth));
    let mut imports = modules.get(module).into_iter().flatten();
    match imports.find(|import| item.is_some() && import.last() == item && *import != name) {
        Some(import) if hops < 8 => home(modules, import, hops + 1),
        _ => module.to_vec(),
    }
}

/// The files and folders that each one uses among those beside it.
struct Uses(BTreeMap<Name, BTreeSet<Name>>);

impl Uses {
    /// A mention joins the two children of the innermost module that holds both of its ends.
    fn new(modules: &Modules) -> Uses {
        let mut uses = BTreeMap::<Name, BTreeSet<Name>>::new();
        for (from, names) in modules {
            for to in names.iter().map(|name| home(modules, name, 0)) {
                if let Some(fork) = from.iter().zip(&to).position(|(ours, theirs)| ours != theirs) {
                    uses.entry(from[..=fork].into()).or_default().insert(to[..=fork].into());
                }
            }
        }
        Uses(uses)
    }

    /// A shortest way of at least one step.
    fn way(&self, from: &[String], to: &[String]) -> Option<String> {
        let mut ways = vec![(from, from.join("/"))];
        for index in 0.. {
            let (end, way) = ways.get(index)?.clone();
            for next in self.0.get(end).into_iter().flatten() {
                let way = format!("{way} -> {}", next.join("/"));
                if next == to {
                    return Some(way);
                } else if ways.iter().all(|(seen, _)| seen != next) {
                    ways.push((next, way));
                }
            }
        }
        None
    }
}

/// One line for each two folders that reach each other, with the way there and back.
fn circles(modules: &Modules) -> Vec<String> {
    let uses = Uses::new(modules);
    let folders: BTreeSet<_> = modules.keys().filter_map(|it| Some(it.split_last()?.1)).collect();
    let pairs =
        folders.iter().flat_map(|a| folders.iter().filter(move |b| a < b).map(move |b| (a, b)));
    pairs
        .filter_map(|(a, b)| Some(format!("{}, and {}", uses.way(a, b)?, uses.way(b, a)?)))
        .collect()
}

/// Each file or folder that lies on a circle, with the way around it.
fn encircled(modules: &Modules) -> BTreeMap<String, String> {
    let uses = Uses::new(modules);
    uses.0.keys().filter_map(|name| Some((name.join("/"), uses.way(name, name)?))).collect()
}
