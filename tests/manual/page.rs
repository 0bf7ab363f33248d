//! What the tests need to know of one Markdown file.

use std::fmt;
use std::path::{Path, PathBuf};

use pulldown_cmark::{CodeBlockKind, Event, Options, Parser, Tag, TagEnd};
use walkdir::WalkDir;

/// A comment that begins so keeps the next block from being run. It goes on with the reason.
const NOT_RUN: &str = "<!-- not run: ";
/// A comment that begins so has commands that readers need not see: set-up, and checks.
const HIDDEN: &str = "<!-- test:";

#[derive(Default)]
pub struct Page {
    pub path: PathBuf,
    /// One for each heading.
    pub anchors: Vec<String>,
    /// Those that stay in the repository, with images.
    pub links: Vec<Link>,
    /// Each span of code, and each line of an `sh` block.
    pub code: Vec<String>,
    /// The `sh` blocks that can be run and the hidden commands, in order.
    pub script: String,
}

#[derive(Debug)]
pub struct Link {
    pub file: PathBuf,
    pub anchor: Option<String>,
}

impl Page {
    pub fn all_under(paths: &[&str]) -> Vec<Self> {
        let entries = paths.iter().flat_map(|path| WalkDir::new(path).sort_by_file_name());
        entries
            .map(|entry| entry.unwrap().into_path())
            .filter(|path| path.extension().is_some_and(|extension| extension == "md"))
            .map(|path| Self::read(&path))
            .collect()
    }

    pub fn read(path: &Path) -> Self {
        let source = std::fs::read_to_string(path).unwrap();
        let mut page = Self { path: path.to_owned(), ..Self::default() };
        let mut events = Parser::new_ext(&source, Options::ENABLE_TABLES);
        let mut runs_next_block = true;
        while let Some(event) = events.next() {
            match event {
                Event::Code(code) => page.code.push(code.into_string()),
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    page.add_link(&dest_url);
                }
                Event::Start(Tag::Heading { level, .. }) => {
                    page.anchors.push(anchor(&text_until(TagEnd::Heading(level), &mut events)));
                }
                Event::Start(Tag::HtmlBlock) => {
                    let comment = text_until(TagEnd::HtmlBlock, &mut events);
                    runs_next_block = !comment.trim().starts_with(NOT_RUN);
                    if let Some(commands) = comment.trim().strip_prefix(HIDDEN) {
                        page.script += commands.trim_end_matches("-->");
                        page.script += "\n";
                    }
                }
                Event::Start(Tag::CodeBlock(CodeBlockKind::Fenced(kind))) if &*kind == "sh" => {
                    let commands = text_until(TagEnd::CodeBlock, &mut events);
                    page.code.extend(commands.lines().map(str::to_owned));
                    if runs_next_block {
                        page.script += &commands;
                    }
                    runs_next_block = true;
                }
                _ => {}
            }
        }
        page
    }

    fn add_link(&mut self, target: &str) {
        if target.contains("://") {
            return;
        }
        let (file, anchor) = match target.split_once('#') {
            Some((file, anchor)) => (file, Some(anchor.to_owned())),
            None => (target, None),
        };
        let file = if file.is_empty() { self.path.clone() } else { self.path.with_file_name(file) };
        self.links.push(Link { file, anchor });
    }
}

impl fmt::Display for Page {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.path.display().fmt(formatter)
    }
}

fn text_until(end: TagEnd, events: &mut Parser) -> String {
    let mut text = String::new();
    for event in events.take_while(|event| *event != Event::End(end)) {
        if let Event::Text(part) | Event::Code(part) | Event::Html(part) = event {
            text += &part;
        }
    }
    text
}

/// The anchor that GitHub gives a heading.
fn anchor(heading: &str) -> String {
    let mut anchor = heading.to_lowercase().replace(' ', "-");
    anchor.retain(|letter| letter.is_alphanumeric() || matches!(letter, '-' | '_'));
    anchor
}
