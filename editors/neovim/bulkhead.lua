-- Starts `bulkhead lsp` for .bh files. Copy this file to ~/.config/nvim/plugin/.

local client
vim.api.nvim_create_autocmd({ "BufRead", "BufNewFile" }, {
  pattern = "*.bh",
  callback = function(event)
    vim.bo[event.buf].filetype = "bulkhead"
    vim.bo[event.buf].omnifunc = "v:lua.vim.lsp.omnifunc"
    client = client or vim.lsp.start_client({ name = "bulkhead", cmd = { "bulkhead", "lsp" } })
    vim.lsp.buf_attach_client(event.buf, client)
  end,
})
