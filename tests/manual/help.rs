//! The tree of commands as `--help` shows it, and the reference that is made from it.

use std::process::Command;

use crate::BINARY;

const PREFACE: &str = "\
# Commands

<!-- Made from --help by `UPDATE_REFERENCE=1 cargo test --test manual reference`. Do not edit. -->

[Exit codes and JSON](output.md) says what these print. For the options of the developers' tools, run
`ridgeline lab COMMAND --help`.
";

#[derive(Default)]
pub struct Help {
    /// The words after `ridgeline`.
    words: Vec<String>,
    about: String,
    usage: String,
    /// Arguments and options, each as its form and its meaning.
    parameters: Vec<(String, String)>,
    commands: Vec<Help>,
}

impl Help {
    /// Reads the help of a command, and of all those under it.
    pub fn read(words: &[String]) -> Self {
        // The help shows the values of some variables.
        let output = Command::new(BINARY).env_clear().args(words).arg("-h").output().unwrap();
        assert!(output.status.success(), "{words:?} has no help");
        let text = String::from_utf8(output.stdout).unwrap();

        let mut help = Self { words: words.to_vec(), ..Self::default() };
        for section in text.split("\n\n") {
            match section.split_once(':') {
                Some(("Usage", usage)) => help.usage = usage.trim().to_owned(),
                Some(("Arguments" | "Options", list)) => help.parameters.extend(rows(list)),
                Some(("Commands", list)) => {
                    for (name, _) in rows(list).filter(|(name, _)| name != "help") {
                        help.commands.push(Self::read(&[words, &[name]].concat()));
                    }
                }
                _ if help.about.is_empty() => help.about = section.to_owned(),
                _ => {}
            }
        }
        help
    }

    /// If `code` is one of the program's commands, the first option in it that does not exist.
    pub fn unknown_option<'a>(&self, code: &'a str) -> Option<&'a str> {
        let mut words = code.trim_start_matches("ridgeline ").split_whitespace().peekable();
        let mut command = self.command(words.next()?)?;
        while let Some(inner) = command.command(words.peek()?) {
            command = inner;
            words.next();
        }
        words
            .take_while(|word| !matches!(*word, "--" | "#" | "|" | "&&"))
            .filter(|word| word.starts_with("--"))
            .find(|option| !command.takes(option) && !self.takes(option))
    }

    fn command(&self, name: &str) -> Option<&Self> {
        self.commands.iter().find(|command| command.words.last().is_some_and(|last| last == name))
    }

    fn takes(&self, option: &str) -> bool {
        self.parameters.iter().any(|(form, _)| form.split(' ').any(|word| word == option))
    }

    /// The whole of docs/reference/commands.md.
    pub fn reference(&self) -> String {
        let mut page = format!("{PREFACE}\n| Command | Purpose |\n|---|---|\n");
        for command in &self.commands {
            page += &format!("| [`{0}`](#{0}) | {1} |\n", command.words[0], command.about);
        }
        page += "\nThese options belong to the whole program:\n";
        page += &table(self.parameters.iter());
        for command in &self.commands {
            page += &command.section(self);
        }
        page
    }

    fn section(&self, program: &Self) -> String {
        let level = "#".repeat(self.words.len() + 1);
        let mut text = format!("\n{level} {}\n\n{}.\n", self.words.join(" "), self.about);
        if self.commands.is_empty() && self.words[0] != "lab" {
            text += &format!("\n```text\n{}\n```\n", self.usage);
            text += &table(self.parameters.iter().filter(|row| !program.parameters.contains(row)));
        }
        for command in &self.commands {
            text += &command.section(program);
        }
        text
    }
}

/// Splits each line of a list into its two columns.
fn rows(list: &str) -> impl Iterator<Item = (String, String)> {
    list.trim().lines().map(str::trim).map(|line| {
        let (left, right) = line.split_once("  ").unwrap_or((line, ""));
        (left.to_owned(), right.trim().to_owned())
    })
}

fn table<'a>(parameters: impl Iterator<Item = &'a (String, String)>) -> String {
    let cell = |text: &str| text.replace('|', "\\|");
    let rows: String = parameters
        .map(|(form, meaning)| format!("| `{}` | {} |\n", cell(form), cell(meaning)))
        .collect();
    if rows.is_empty() { rows } else { format!("\n| Argument | Meaning |\n|---|---|\n{rows}") }
}
