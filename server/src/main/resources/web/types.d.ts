// The shapes of the API's replies and of views, for the type check. The browser never loads this file.

type Row = Record<string, string>;
type Query = Record<string, string | string[] | number | boolean | null | undefined>;
type KeyColumns = string | string[];
type Match = "exact" | "ignore_case" | "cidr";
type Tone = "good" | "warn" | "bad" | "info" | "plain";
type Drawn = import("preact").JSX.Element;
type Content = Drawn | string | false | null | undefined | Content[];

/** What the address names. It holds its own state, and is dropped with that when the user leaves. */
interface View {
  draw(): Content;
  /** Whether it holds text that leaving would lose. */
  typing?(): "unsaved" | "saving" | undefined;
  drop?: { invitation: string; take(file: File): unknown };
}

interface Problem {
  code: string;
  message: string;
  line?: number;
  outdated?: number[];
  ambiguous_columns?: string[];
  conflicting_rows?: number;
  conflicts?: { key: string; row: Row | null; file_row: Row | null }[];
}

interface Grant {
  token: string;
  tenant: string | null;
  access: "read" | "edit" | "write" | "manage" | "admin";
}

interface Token {
  id: string;
  name: string | null;
  tenant: string | null;
  access: string;
  tables: string[] | null;
  expires: string | null;
  created: string | null;
}

interface Description {
  version: number;
  key: KeyColumns;
  match: Match;
  columns: string[];
  rows: number;
  oldest_version: number;
  oldest_version_after_upload: number;
  kept_versions: number[];
  undoable: { upload: string; version: number; time: string; created: boolean } | null;
  replaced_at: number;
  /** A node of release 0.4.0 doesn't give it. */
  columns_named_at?: number[];
  /** Missing until the cluster takes `if_columns`. */
  columns_tag?: number;
  last_replace: string | null;
  shards: number;
  copies: { node: string; version: number | null; shards: number[] }[];
  settings: Settings;
  settings_tag: string;
  rules: Record<string, Rule>;
}

/** Names of columns, and the version whose columns they mean. */
interface Named {
  version: number;
  columns: string[];
}

/** A row as its user saw it, and the version that it was of. */
interface Seen {
  version: number;
  row: Row;
}

interface Rule {
  required?: boolean;
  type?: string;
  min?: string;
  max?: string;
  one_of?: string[];
  max_length?: number;
}

interface Settings {
  copies: number;
  overwrite_edits: boolean;
  on_clash: string;
  settle_hours: number;
  merge_hours: number;
  allow_shrink: boolean;
  max_removed_percent: number | null;
  max_changed_percent: number | null;
  deletions_expire_in: number | null;
}

interface RowPage {
  version: number;
  key: KeyColumns;
  match: Match;
  columns: string[];
  rows: Row[];
  progress: number;
  next_cursor: string | null;
}

interface FileChanges {
  added?: number;
  changed?: number;
  removed?: number;
}

interface Authored {
  token_name?: string | null;
  actor?: string | null;
}

interface Commit extends FileChanges, Authored {
  version: number;
  time: string;
  kind: "create" | "edit" | "expiry" | "columns" | "replace" | "restore" | "drop" | "recover";
  action: Commit["kind"] | "as_edits" | "merge" | "undo";
  restored_version?: number;
  added_columns?: string[];
  removed_columns?: string[];
  renamed_columns?: Record<string, string>;
  token: string;
  token_names: string[];
  inserts: number;
  deletes: number;
  rows: number;
  upload: string | null;
}

interface RowChange {
  key: string;
  before: Row | null;
  after: Row | null;
}

interface UploadResult extends FileChanges {
  mode?: "merge" | "edits";
  upload: string;
  version: number;
  base: number;
  created: boolean;
  rows: number;
  previous_rows: number;
  repeat: boolean;
  first?: string;
  rebased_merges: number;
  kept_merged_rows: number;
  overwritten_merged_rows: number;
  superseded_rows: number;
  unsure_keys?: string[];
  more_unsure_keys?: boolean;
  rebased_edits: number;
  kept_edits: number;
  overwritten_edits: number;
  settled_edits: number;
  clashes: number;
  skipped_lines?: { count: number; first: { line: number; reason: string }[] };
  key: KeyColumns;
  match?: Match;
  columns: string[];
}

interface EditMark {
  key: string;
  columns: string[];
  put: boolean;
  clash: boolean;
  agrees: boolean;
  version: number;
  expires_in: number | null;
}

interface HeldEdit extends Omit<EditMark, "expires_in" | "agrees">, Authored {
  row: Row | null;
  file_row: Row | null;
  expires: string | null;
}

interface Preview extends UploadResult {
  added: number;
  changed: number;
  removed: number;
  samples: RowChange[];
}

interface UploadStatus {
  state: "open" | "building" | "staging" | "in_review" | "committed" | "refused" | "aborted";
  progress: { files_done: number; files: number };
  result?: UploadResult;
  error?: Problem;
}

interface NodeStatus {
  id: string;
  roles: string[];
  url: string;
  up: boolean;
  ready: boolean;
  safe_to_stop: boolean;
  levels?: number[];
  slow?: boolean;
  free_bytes?: number;
  serve?: {
    copies: number;
    cold_copies: number;
    dormant_copies: number;
    lag_ms: number;
    workflows: { table: string; version: number; latest: number; step: string }[];
  };
  background?: { failing: number; troubles: { work: string; subject: string; error: string }[] };
  commit?: { compaction_debt_runs: number };
  build?: { running_uploads: number };
  store?: { repair_backlog?: number };
}

interface ClusterStatus {
  verdict: "ok" | "degraded" | "down";
  reasons: string[];
  level?: number;
  nodes: NodeStatus[];
  uploads: { upload: string; table: string; state: string; builder: string; base: number }[];
  repair_backlog: number;
}

interface Usage {
  tenant: string;
  table: string | null;
  keys: number;
  edits: number;
  upload_bytes: number;
  throttled: number;
  stored_bytes: number;
  copy_bytes: number;
}

interface UsageList {
  usage: Usage[];
  missing_nodes: string[];
}

interface Window {
  /** Only in Chromium, and only over HTTPS or on localhost. */
  showSaveFilePicker?(options: { suggestedName: string }): Promise<FileSystemFileHandle>;
}
