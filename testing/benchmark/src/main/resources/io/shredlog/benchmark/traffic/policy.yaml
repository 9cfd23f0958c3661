# Quayside, a marketplace: what stays clear in each kind of event, and whose the rest is.
version: 1 # A clear path covers everything below it.
type: $.type
entities:
  page_view:
    clear: [key, "header:source", $.type, $.seq, $.at, $.visitor_id, $.page, $.referrer]
    people:
      - id: $.visitor_id
        owns: [$.device, $.search]
  order:
    clear: [key, "header:source", $.type, $.seq, $.at, $.total, $.buyer.id, $.seller.id, $.items]
    people:
      - id: $.buyer.id
        owns: [$.buyer.name, $.buyer.email, $.ship_to]
      - id: $.seller.id
        owns: [$.seller.name, $.seller.email]
  price_index:
    clear: [key, "header:source", $]
  auction:
    clear: [key, "header:source", $.type, $.seq, $.at, $.lot, "$.bids[*].by", "$.bids[*].amount"]
    people:
      - id: "$.bids[*].by"
        owns: ["$.bids[*].phone"]
  delivery:
    clear: [key, "header:source", $.type, $.seq, $.at, $.route, $.courier.id, $.recipient.id]
    people:
      - id: $.courier.id
        kind: courier
        owns: [$.courier.name]
      - id: $.recipient.id
        owns: [$.recipient.address]
  profile:
    clear: ["header:source", $.type, $.seq, $.at, $.user_id, $.settings]
    people:
      - id: $.user_id
        owns: [key, "header:device", $.name, $.bio]
  review:
    clear: [key, "header:source", $.type, $.seq, $.at, $.product, $.stars]
    people:
      - id: $.author_id # Not listed as clear, so it is sealed too.
        owns: [$.text]
  fraud_case:
    clear: [key, "header:source", $.type, $.seq, $.at, $.suspect.id, $.reporter.id]
    people:
      - id: $.suspect.id
        owns: [$.suspect.evidence]
      - id: $.reporter.id
        owns: [$.reporter.statement]
unattributed: refuse
