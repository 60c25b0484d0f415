# Completes tierswap's commands and options from its own --help, and anything else as a file.
_tierswap() {
  local words=() word typed=${COMP_WORDS[COMP_CWORD]} offered='[a-z][a-z-]*'
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    [[ $word == -* ]] && break
    words+=("$word")
  done
  [[ $typed == -* ]] && offered='--[a-z-]*'
  mapfile -t COMPREPLY < <(compgen -W "$("$1" "${words[@]}" --help 2>/dev/null |
    sed -n "/^Example:/q; /^Positionals:/,/^$/d; s/^  \(-.,\)\?\($offered\) .*/\2/p")" -- "$typed")
}
complete -o default -F _tierswap tierswap tierswap-lab
