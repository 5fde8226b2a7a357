# Ended sessions worked again, and revoke-sessions missed assumed roles

## Found

A model that tested access rights on real processes.

## Symptom

- A session ended when its role stopped trusting its key, and worked again once the role trusted that key again.
- `revoke-sessions KEY` ended the key's federated sessions, but not those that it had requested with AssumeRole.

## Cause

The check of trust read only the present list. A token had no version of the requesting key, so no revocation of that row could apply.

## Fix

When a role starts to trust a key, it records a revocation of that key's earlier sessions, as a subject that starts with a slash. No real subject has one, so the format is unchanged.
Recording the removal instead would miss those that an earlier release made. Ending all sessions of the role would disturb the other keys.

A token from AssumeRole now has the version of the requesting key, and that key's revocations apply to it.

## Test

`TestEndedSessionsStayEnded` and `TestRevocationOfAKeysSessionsIncludesItsAssumedRoles` fail without the fix.

## Cost

Each newly trusted key takes one of the role's 1,000 revocations. A token that 0.5.0 has issued lacks the version, so for up to 12 hours after the upgrade only a revocation of the role's sessions, or of the key, ends it.
