# STS accepted tokens that were no ID tokens of its audience

## Found

Models that tested access rights on real processes, one of them against the specifications of OpenID Connect.

## Symptom

AssumeRoleWithWebIdentity issued credentials for a logout token, and for a token of another client that also named the audience. A claim `Sub` replaced `sub`.

## Cause

go-oidc leaves `azp` and the type to its caller. It decodes with `encoding/json`, which ignores the case of names, so `Aud` and `Exp` could replace their claims too.

## Fix

go-jose's `jwt` package decodes the claims. It compares names exactly, and refuses a repeated one. If `aud` has another entry, `azp` must be the audience.
The first version required that of every `azp`. A tester showed that this locks out the tokens of Google Sign-In on Android, whose only audience is the server and whose `azp` is the app.
Refusing every further audience was rejected: a token whose `azp` is the audience was issued to this client.

No claim marks an ID token, so the other kinds are recognized: by the header `typ`, by `events`, and by the claims `typ` of Keycloak and `token_use` of Cognito. The last two were written from memory, and met no real provider.

## Test

`TestOnlyIDTokensOfTheAudienceAreAccepted` fails without the fix.

## Cost

An access token without any of those marks still passes.
