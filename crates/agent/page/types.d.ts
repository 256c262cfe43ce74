// What the page uses of the agent's API. `/openapi.json` describes all of it.

/** A value of one of the program's types. Only its schema says what it is. */
// eslint-disable-next-line @typescript-eslint/no-explicit-any
export type Value = any;
export type Values = Record<string, Value>;

/** What `make` takes as a child. */
export type Child = Node | string | false | null | undefined | Child[];

export interface Schema {
  type?: string | string[];
  format?: string;
  description?: string;
  properties?: Record<string, Schema>;
  anyOf?: Schema[];
  oneOf?: Schema[];
  const?: string;
  enum?: string[];
  items?: Schema;
  prefixItems?: Schema[];
  minItems?: number;
  minimum?: number;
  maximum?: number;
  examples?: string[];
  "x-unit"?: string;
  "x-currency-sign"?: string;
  "x-minimum"?: string;
  "x-maximum"?: string;
  "x-max-bytes"?: number;
}

export type RecordSchema = Schema & { properties: Record<string, Schema> };

export interface Input {
  name: string;
  description: string | null;
  stage: number;
  slots: number;
  of_group: boolean;
  mine: boolean;
  with_posting: boolean;
  claims_to_suit: boolean;
  readers: string | null;
  schema: Schema;
}

export interface Program {
  deployment: string;
  hash: string;
  party: string;
  stages: string[];
  confirming_stage: number | null;
  parameters: RecordSchema;
  posted_parameters: RecordSchema | null;
  posting_csv_template: string | null;
  has_networks: boolean;
  inputs: Input[];
  outputs: { name: string; public: boolean; may_count_wins: boolean; schema: Schema }[];
}

export interface Window {
  round: number;
  stage: number;
}

export interface Status {
  cluster: string;
  window: (Window & { closes_in_ms: number | null }) | null;
  posting_round: number | null;
  latest_results: Window | null;
  last_round: number | null;
  key_from_round: number;
  last_signed_round: number | null;
  bids_revision: number;
  latest_award: number;
  has_all_awards: boolean;
  lost_rounds: { deployment: string; round: number; stage: number }[];
  latest_event: number;
  loads_revision: number;
  successor: string | null;
  unaccepted_rule: string | null;
  suspension: { in_force: boolean; from_round: number; until_round: number | null; reason: string } | null;
  has_account: boolean;
  colleague: Colleague | null;
}

export interface Account {
  profile: Profile;
  devices: { name: string; is_this: boolean }[];
  parties: { deployment: string; party: string; revoked: boolean }[];
  removals_in_force: boolean;
}

export interface NetworkSummary {
  name: string;
  size: number;
  notes?: string[];
}

export interface DirectoryEntry {
  party: string;
  company: string | null;
  carrier_number: string | null;
}

export interface Colleague {
  name: string;
  read_only: boolean;
}

/** What `call` throws. */
export interface Problem {
  status: number;
  error: string;
  rows?: { row: number; error: string }[];
  /** The flags with which the agent would carry the request out. */
  confirm?: string[];
}

export interface Auction {
  auction: number;
  parameters: Values;
}

/** A bid, or a row of a load. */
export interface Signed {
  version: number | string;
  withdrawn: boolean;
  status: "saved" | "pending" | "contested" | "unknown" | "refused";
  reason: string | null;
}

export interface Bid extends Signed {
  auction: number;
  input: string;
  slot: number;
  value: Value;
  earlier: (Signed & { value: Value }) | null;
  undecided?: (Signed & { value: Value })[];
}

/** A bid's value, with the parameters of its auction. */
export interface Priced {
  value: Value;
  parameters: Values;
}

/** The view of the open auctions. */
export interface Board {
  auctions: Auction[];
  hasBidIn(auction: Auction): boolean;
  otherBids(input: Input): Priced[];
}

export interface LoadContent {
  /** Null in a cancellation. */
  parameters: Values | null;
  inputs: Values;
}

/** The last thing that was signed under a reference in one round. */
export interface LoadRow extends Signed {
  reference: string;
}

export interface Run {
  round: number;
  auction: number;
}

export interface Span {
  first_round: number | null;
  every: number | null;
  last_round: number | null;
  expires: string | null;
}

export interface Load {
  reference: string;
  id: number | null;
  deployment: string;
  parameters: Values | null;
  /** By name. One that was sealed on another device is null. */
  inputs: Values;
  span: Span;
  network?: string;
  state: "draft" | "waiting" | "open" | "awarded" | "expired" | "cancelled" | "refused" | "ran" | "unknown";
  reason: string | null;
  run: Run | null;
  cancel_requested: boolean;
  change_requested: boolean;
  pending: boolean;
}

export interface LoadList {
  loads: Load[];
  counts: Record<string, number>;
  resumable: number;
}

export interface AuctionResult extends Auction {
  public: Values | null;
  private: Values | null;
  guilty: string | null;
}

export interface OfferedAuction extends Auction {
  offered: string | null;
  bids: Bid[];
  answer: Bid | null;
  profiles?: Record<string, Profile>;
}

export interface Award extends Auction {
  id: number;
  time: string;
  deployment: string;
  round: number;
  reference: string | null;
  outputs: Values;
  units: Record<string, string>;
  profiles?: Record<string, Profile>;
}

/** Its data is an award or a load. */
export interface FeedEvent {
  id: number;
  type: string;
  data: { reference?: string | null; round?: number; auction?: number; reason?: string | null };
}

export interface Profile {
  company: string;
  carrier_number: string;
  contact: string;
  phone: string;
  email: string;
}

export interface Limit {
  min?: Value;
  max?: Value;
  contains?: string;
  one_of?: Value[];
  none_of?: Value[];
}

export type Limits = Record<string, Limit>;

/** Where a standing bid bids. */
export interface Scope {
  limits: Limits;
  search?: string | null;
}

export interface StandingTerms extends Scope {
  input: string;
  value: Value;
  times: Record<string, string>;
  expires: string;
  wins_max: number;
  won_by: string | null;
  only_suited?: boolean;
}

export interface StandingBid {
  name: string;
  terms: StandingTerms;
  won: number;
  state: "bidding" | "hindered" | "awaiting_results" | "full" | "expired";
  hindrance: string | null;
  backup_refusal: string | null;
}

/** What a standing bid would do. */
export interface StandingTrial {
  terms: StandingTerms;
  matches: number;
  unsuited: number;
  examples: (Auction & Priced)[];
}

export interface Release {
  line: number;
  text: string;
  content: string;
  sway_heading: string | null;
  swayed_by: string[];
}

export interface SuccessorOffer {
  deployment: string;
  program: Program;
  new_releases: Release[];
  dropped_releases: Release[];
  new_terms: string[];
  source_changes: string;
}

export interface KeptSearch {
  name: string;
  limits: Limits;
  view?: object;
}

export interface Preferences {
  hasReadNotice?: boolean;
  seenEvent?: number;
  searches?: KeptSearch[];
}
